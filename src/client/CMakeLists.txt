find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)

lockstep_add_library(lockstep_client lockstep_api)
target_link_libraries(lockstep_client PRIVATE lockstep_cluster lockstep_net lockstep_proto lockstep_storage_client
                                              OpenSSL::Crypto nlohmann_json::nlohmann_json)
