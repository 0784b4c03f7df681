#pragma once

#include <string>

namespace lockstep {

class EventLoop;
class JobIsolation;
class OutputForwarder;
class ProcessSupervisor;
class ProgramCache;
class RetainedMemory;
class ScopeWatchdog;
class SlotTable;
class StorageService;
class WarmTemplates;
struct WorkerConfiguration;

/// The services that a worker's tasks and gangs share. They outlive every task and gang.
struct WorkerContext {
  EventLoop& loop;
  const WorkerConfiguration& configuration;
  StorageService& storage;
  ProcessSupervisor& supervisor;
  ScopeWatchdog& watchdog;
  ProgramCache& programs;
  SlotTable& slots;
  OutputForwarder& output;
  RetainedMemory& retained_memory;
  JobIsolation& isolation;
  std::string interface_name;  ///< Through which other machines reach this one. Empty if unknown.
  WarmTemplates* warm_templates = nullptr;  ///< Set before any process starts.
};

}  // namespace lockstep
