"""The parts of `measure-main-job.py`."""
