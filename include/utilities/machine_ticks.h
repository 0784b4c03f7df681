// The CPU time that this machine has used, and that its hypervisor has withheld.
#pragma once

#include <fstream>
#include <string>

namespace lockstep {

/// Summed over all cores since the boot, in units of 10 ms.
struct MachineTicks {
  double busy = 0;
  double stolen = 0;
};

/// proc_stat(5) has the fields.
inline MachineTicks read_machine_ticks() {
  std::string label;
  double user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupts = 0, soft_interrupts = 0,
         stolen = 0;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> io_wait >> interrupts >>
      soft_interrupts >> stolen;
  return {user + nice + system + interrupts + soft_interrupts, stolen};
}

}  // namespace lockstep
