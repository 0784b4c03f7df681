"""Threads, signals and rejected arguments in a Python client."""


def test_threads_share_an_output_iterator(run_source):
    run_source(
        """
        import concurrent.futures
        dataset = connect_client().parallelize(range(400), 2).map(lambda index: (index, bytes(200_000)))
        records = dataset.submit().read_output()
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            shares = pool.map(lambda _: [index for index, _ in records], range(4))
        check_equal(sorted(sum(shares, [])), list(range(400)))
    """
    )


def test_script_ends_while_a_daemon_thread_waits(run_source):
    run_source(
        """
        import threading, time

        class SlowFinalizer:
            def __del__(self, sleep=time.sleep):
                sleep(0.3)

        client = connect_client()
        sys.finalizer = SlowFinalizer()
        requests = iter(client.list_jobs, None)
        threading.Thread(target=collections.deque, args=(requests, 0), daemon=True).start()
    """
    )


def test_interrupt_during_the_submission_cancels_the_job(run_source):
    run_source(
        """
        import _thread, signal, threading, time
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A background shell job ignores SIGINT.
        client = connect_client(name="interrupted-submission")
        dataset = client.parallelize([bytes(20 << 20)]).map(lambda _: time.sleep(600))
        build_job, is_built = lockstep.job._build_job, threading.Event()
        lockstep.job._build_job = lambda *arguments: (build_job(*arguments), is_built.set())[0]
        threading.Thread(target=lambda: (is_built.wait(), _thread.interrupt_main())).start()
        sys.setswitchinterval(100)  # The thread runs when the submission releases the GIL.
        try:
            dataset.collect()
        except KeyboardInterrupt:
            pass
        states = {job.state for job in client.list_jobs() if job.name == "interrupted-submission"}
        assert states <= {"cancelled"}, states
    """
    )


def test_rejected_argument_fails_a_gang_in_its_first_attempt(run_source, tmp_path):
    run_source(
        """
        def broadcast_from_absent_root(gang, _):
            open(f"attempt-{gang.attempt_number}", "w").close()
            gang.broadcast(np.zeros(1), root=5)

        try:
            connect_client().parallelize([0]).map_gang(broadcast_from_absent_root, 1).collect()
        except lockstep.JobFailedError as error:
            assert "root" in str(error)
    """
    )
    assert [path.name for path in tmp_path.glob("attempt-*")] == ["attempt-1"]


def test_collect_returns_its_records_although_their_deletion_times_out(run_source):
    run_source(
        """
        def raise_timeout(_):
            raise lockstep.DeadlineExceededError("no leading coordinator answered")

        client = connect_client()
        client.delete_job_output = raise_timeout
        check_equal(client.parallelize([1, 2]).collect(), [1, 2])
    """
    )


def test_long_message_keeps_the_type_and_the_frames_of_its_exception(run_source):
    run_source(
        """
        def read_setting(_):
            return {}["x" * 5000]

        try:
            connect_client(max_user_failures=1).parallelize([0]).map(read_setting).collect()
        except lockstep.JobFailedError as error:
            message = str(error)
        assert "KeyError" in message and "read_setting" in message
    """
    )
