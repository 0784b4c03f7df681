#pragma once

namespace lockstep {

class EventLoop;
class OutputForwarder;
class ProcessSupervisor;
class ProgramCache;
class RetainedInputs;
class SlotTable;
class StorageService;
struct WorkerConfiguration;

/// The services that a worker's tasks and gangs share. They outlive every task and gang.
struct WorkerContext {
  EventLoop& loop;
  const WorkerConfiguration& configuration;
  StorageService& storage;
  ProcessSupervisor& supervisor;
  ProgramCache& programs;
  SlotTable& slots;
  OutputForwarder& output;
  RetainedInputs& retained_inputs;
};

}  // namespace lockstep
