find_package(Protobuf REQUIRED)

file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM name)
  add_custom_command(
    OUTPUT ${name}.pb.cc ${name}.pb.h
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR} --cpp_out=${PROJECT_BINARY_DIR} ${schema}
    DEPENDS ${schema})
  list(APPEND sources ${CMAKE_CURRENT_BINARY_DIR}/${name}.pb.cc)
endforeach()

add_library(lockstep_proto STATIC ${sources})
target_include_directories(lockstep_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}>)
target_link_libraries(lockstep_proto PUBLIC protobuf::libprotobuf-lite)
