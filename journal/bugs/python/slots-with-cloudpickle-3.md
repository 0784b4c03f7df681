# With cloudpickle 3, records of a class with `__slots__` could not be read

**Found by** the clients tester: `collect` raised "object has no attribute '__dict__'".

**Cause.** That version rebuilds the class without slots, so the workers wrote each instance's state as a dictionary.

**Fix.** The class is rebuilt with its slots, as cloudpickle 2 does. It costs nothing.

**Test.** `test_class_keeps_its_slots_if_cloudpickle_omits_them`. The tester's script was rerun by hand with cloudpickle 3.1.2.
