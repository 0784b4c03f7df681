"""The results that the workload must produce, computed without the engine. See workload/values.h."""

MASK = 2**64 - 1


def mix_bits(value):
    value &= MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def compute_stream_values(parameters):
    return [mix_bits(parameters["seed"] + index) for index in range(parameters["record_count"])]


def compute_input_sum(parameters):
    return sum(compute_stream_values(parameters)) & MASK


def compute_states(parameters, round_number):
    """Return each rank's state after `round_number` rounds."""
    input_sum = compute_input_sum(parameters)
    states = [mix_bits(input_sum + rank) for rank in range(parameters["rank_count"])]
    for number in range(1, round_number + 1):
        state_sum = sum(states)
        states = [mix_bits(state + state_sum + number) for state in states]
    return states


def compute_result(collective, round_number, rank, rank_count, nonces):
    """Return what `rank` must receive. Raises KeyError if `nonces` lacks a rank that contributes to it."""

    def sum_contributions(*ranks):
        return sum(mix_bits(nonces[peer] + round_number) for peer in ranks if 0 <= peer < rank_count) & MASK

    if collective == "wire_up":
        return [nonces[(rank + 1) % rank_count]]
    if collective == "dense":
        return [sum_contributions(*range(rank_count))]
    if collective == "region":
        return [sum_contributions(rank - 1, rank), sum_contributions(rank, rank + 1)]
    assert collective == "all_to_all", collective
    return [sum_contributions(peer) + rank & MASK for peer in range(rank_count)]
