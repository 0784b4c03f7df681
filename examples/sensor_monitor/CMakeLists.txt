cmake_minimum_required(VERSION 3.25)
project(SensorMonitor LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(Lockstep REQUIRED)
endif()
add_executable(sensor_monitor sensor_monitor.cpp)
target_link_libraries(sensor_monitor PRIVATE Lockstep::client Lockstep::runtime)
