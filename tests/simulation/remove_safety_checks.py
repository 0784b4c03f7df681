#!/usr/bin/python3
"""Removes one safety check at a time, and requires the simulator to find a violation.

It compiles a modified copy of one source file and links it into a copy of run_simulation, which must be
built. The source tree and the build directory are not changed.
"""

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


class Mutation(NamedTuple):
    check_name: str
    source_file: str
    original: str
    replacement: str


MUTATIONS = [
    Mutation("start fence waits for every node", "worker/core/gang_machine.cpp",
             "launched_subtrees_.size() <= topology_.children().size()",
             "state_ != State::kLaunching || !launched_subtrees_.contains(topology_.node_index())"),
    Mutation("peer message has this attempt's identifier", "worker/core/gang_machine.cpp",
             "message.attempt_id() != launch_.attempt_id()", "false"),
    Mutation("worker aborts when a peer is silent", "worker/core/gang_machine.cpp",
             "detect_silence())", "detect_silence(); false)"),
    Mutation("attempt is durable before its launch", "coordinator/core/gangs/gang_stage.cpp",
             "context_.writer.call_when_durable([this, attempt_id,", "std::invoke([this, attempt_id,"),
    Mutation("commit is durable before its acknowledgement", "coordinator/core/gangs/gang_stage.cpp",
             "context.writer.call_when_durable([&context,", "std::invoke([&context,"),
    Mutation("fenced attempt's commit is not applied", "coordinator/core/gangs/gang_stage.cpp",
             "is_active_attempt({commit.attempt_id()})", "!is_committed_ && commit.attempt_id() != 0"),
    Mutation("retry waits for the last checkpoint", "coordinator/core/gangs/gang_attempts.cpp",
             "bool is_replaced) {",
             "bool is_replaced) { if (last_commit_ && !last_commit_->is_readable()) last_commit_.reset();"),
    Mutation("write requires the leader's epoch and its predecessor", "metadata/transaction_writer.cpp",
             "compare_leader_epoch(epoch_), compare_revision(kSequenceKey, last_write_revision_)", ""),
    Mutation("write with an unknown outcome is repeated", "metadata/transaction_writer.cpp",
             "state_ = State::kBackingOff;", "complete_transaction();"),
    Mutation("recomputed output is compared with the old", "storage/format/fingerprint.cpp",
             "fingerprint = combine_fingerprints(fingerprint, part.section_crc32cs(index));", ""),
    Mutation("commit waits for earlier output stages", "coordinator/core/jobs/stage_controller.cpp",
             "input.producer->has_missing_output()", "false"),
    Mutation("running attempt's blocks are not collected", "coordinator/core/gangs/gang_attempts.cpp",
             "context_.catalog->add_writer(attempt_id.value, stage_.get_output().get_policy());", ""),
    Mutation("segment recovery distrusts a restarted replica", "storage/catalog/segment_recovery.cpp",
             "if (awaits_answer && !has_original_incarnation) return;",
             "std::ignore = awaits_answer && has_original_incarnation;"),
    Mutation("retained buffer has the attempt's input", "worker/core/input_versions.cpp",
             "{writer_id, unique_id, part.block().size_bytes(),", "{0 * writer_id, 0 * unique_id,"),
]


def build_mutant(mutation, build_directory, output_directory):
    source_file = REPOSITORY_DIRECTORY / "src" / mutation.source_file
    source = source_file.read_text()
    if source.count(mutation.original) != 1:
        sys.exit(f"{source_file} does not contain {mutation.original!r} exactly once")
    mutant_source_file = output_directory / "mutant.cpp"
    mutant_source_file.write_text(source.replace(mutation.original, mutation.replacement))

    entries = json.loads((build_directory / "compile_commands.json").read_text())
    command = shlex.split(next(entry["command"] for entry in entries if entry["file"] == str(source_file)))
    object_file = output_directory / "mutant.o"
    command[command.index("-o"):] = ["-o", object_file, "-c", mutant_source_file]
    subprocess.run(command, cwd=build_directory, check=True)

    commands = subprocess.check_output(["ninja", "-C", build_directory, "-t", "commands", "run_simulation"])
    command = shlex.split(commands.decode().splitlines()[-1].split("&&")[1])
    executable = output_directory / "run_simulation"
    # The linker does not use a library member whose symbols are already defined.
    output_index = command.index("-o")
    command[output_index:output_index + 2] = [object_file, "-o", executable]
    subprocess.run(command, cwd=build_directory, check=True)
    return executable


def find_first_violation(executable, seed_count):
    command = [executable, f"--count={seed_count}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        line = process.stdout.readline().strip()
        process.kill()
    return line if line.startswith("seed ") else None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY_DIRECTORY / "build/release")
    parser.add_argument("--seed-count", type=int, default=20_000)
    parser.add_argument("--match", default="", help="remove only the checks whose name contains this text")
    options = parser.parse_args()
    undetected_count = 0
    for mutation in MUTATIONS:
        if options.match not in mutation.check_name:
            continue
        with tempfile.TemporaryDirectory() as directory:
            executable = build_mutant(mutation, options.build_directory, Path(directory))
            violation = find_first_violation(executable, options.seed_count)
        undetected_count += violation is None
        print(f"{mutation.check_name}: {violation or 'NOT DETECTED'}", flush=True)
    return 1 if undetected_count else 0


if __name__ == "__main__":
    sys.exit(main())
