// Compares a run of `bench beamlines` with its goals.
#pragma once

#include "beamlines/program/facility_run.h"
#include "ptycho/command/report.h"

namespace lockstep::ptycho {

/// `lists_scans` adds every scan with its attempts.
Report make_facility_report(const FacilityOptions& options, const FacilityMeasurement& run, bool lists_scans);

/// Returns an error if a frame was lost, or an image differs from that of the idle cluster.
Status check_facility_results(const FacilityMeasurement& run);

}  // namespace lockstep::ptycho
