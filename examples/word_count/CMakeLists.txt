cmake_minimum_required(VERSION 3.25)
project(WordCount LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(Lockstep REQUIRED)
endif()
add_executable(word_count word_count.cpp)
target_link_libraries(word_count PRIVATE Lockstep::client Lockstep::runtime Lockstep::shuffle)
