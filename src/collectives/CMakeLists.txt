# Workers link only the status page.
add_library(lockstep_status_page STATIC shared_memory/status_page.cpp)
target_link_libraries(lockstep_status_page PUBLIC lockstep_common)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/status_page\\.cpp$")
add_library(lockstep_collectives STATIC ${sources})
target_link_libraries(lockstep_collectives PUBLIC lockstep_status_page)
