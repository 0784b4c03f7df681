// Runs production code that uses src/net on virtual time and simulated sockets. simulated_loop.cpp defines
// EventLoop, Timer, Connection::create and connect_authenticated, which the linker then takes from there.
#pragma once

#include "net/event_loop.h"
#include "simulation/model/world.h"

namespace lockstep::simulation {

/// The hello of a connection that connect_authenticated opens. The endpoint's port selects the machine.
inline constexpr std::string_view kStorageHello = "storage";

struct SimulatedLoop : EventLoop {
  SimulatedLoop(World& simulated_world, MachineId own_machine, const Lifetime& process)
      : world(simulated_world), machine(own_machine), lifetime(process.create_sibling()) {}

  World& world;
  MachineId machine;
  Lifetime lifetime;
  /// Replaces the descriptor in the next call of Connection::create.
  std::unique_ptr<Socket> next_socket;
};

}  // namespace lockstep::simulation
