# Workers link only the status page.
add_library(lockstep_status_page STATIC status_page.cpp)
target_link_libraries(lockstep_status_page PUBLIC lockstep_common)
