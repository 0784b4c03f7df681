"""A gang of release 0.1.0 resumes with the values that its function had before the repeated rounds."""

from unittest.mock import MagicMock

from lockstep._job_code import JobCode, serialize_stages
from lockstep._plan import StageCode


def test_repeated_rounds_do_not_change_the_captured_values():
    frame = [100]

    def run_rank(context, _):
        frame[0] -= 10
        for round_number in range(context.restored_round + 1, 4):
            context.save_checkpoint(round_number, b"")
        yield bytes(frame)

    context = MagicMock(parameters="0", restored_round=2, restore_shared_state=bytes)
    context.communicator.rank = 0
    JobCode(serialize_stages([StageCode([True], [run_rank], has_raw_output=True)], [])).run_stage(context)
    context.write_record.assert_called_once_with(bytes([90]), None)
    assert [call.args[0] for call in context.save_checkpoint.call_args_list] == [3]
