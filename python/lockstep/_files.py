"""File sources. The client lists and splits the files, and tasks read them at the same paths."""
import glob
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np

MINIMUM_SPLIT_SIZE_BYTES = 1 << 20
MAXIMUM_SPLIT_SIZE_BYTES = 16 << 20


class FileSplit(NamedTuple):
    path: str
    file_size_bytes: int
    begin: int
    end: int
    inode_number: int | None = None
    modification_time_ns: int = 0


def describe_file(path: str | os.PathLike[str]) -> FileSplit:
    status = os.stat(path)
    # os.path.abspath would remove a ".." that follows a symbolic link.
    absolute_path = str(Path(path).absolute())
    return FileSplit(absolute_path, status.st_size, 0, status.st_size, status.st_ino, status.st_mtime_ns)


def list_files(pattern: str | os.PathLike[str]) -> list[FileSplit]:
    """Return the files that a path, a directory or a glob pattern names, in name order."""
    path = os.path.expanduser(pattern) or os.curdir
    if os.path.exists(path):
        path = os.path.join(glob.escape(path), "*") if os.path.isdir(path) else glob.escape(path)
    paths = sorted(glob.glob(path, recursive=True))
    # describe_file reports a link whose target is absent.
    paths = [path for path in paths if os.path.isfile(path) or not os.path.exists(path)]
    if not paths:
        raise FileNotFoundError(f"no file matches {os.fspath(pattern)!r}")
    return [describe_file(path) for path in paths]


def split_files(files: list[FileSplit], partition_count: int) -> list[FileSplit]:
    even_size_bytes = sum(file.end for file in files) // partition_count + 1
    size_bytes = min(max(even_size_bytes, MINIMUM_SPLIT_SIZE_BYTES), MAXIMUM_SPLIT_SIZE_BYTES)
    return [
        file._replace(begin=begin, end=min(begin + size_bytes, file.end))
        for file in files
        for begin in range(0, file.end, size_bytes)
    ]


def check_unchanged(split: FileSplit) -> None:
    file = describe_file(split.path)
    if (size_bytes := file.file_size_bytes) != split.file_size_bytes:
        raise OSError(f"{split.path} has {size_bytes} bytes, but had {split.file_size_bytes} at submission")
    # A worker's own copy of the file has another inode and another time.
    if file.inode_number == split.inode_number and file.modification_time_ns != split.modification_time_ns:
        raise OSError(f"{split.path} was modified after the dataset was defined")


def open_split(split: FileSplit) -> BinaryIO:
    check_unchanged(split)
    return open(split.path, "rb")


def read_content(split: FileSplit) -> tuple[str, bytes]:
    with open_split(split) as file:
        return split.path, file.read()


def read_lines(split: FileSplit) -> list[str]:
    """Return the lines that begin in `split`, without their terminators."""
    with open_split(split) as file:
        if split.begin > 0:
            file.seek(split.begin - 1)
            file.readline()
        content = file.read(max(0, split.end - file.tell()))
        if content and not content.endswith(b"\n"):
            content += file.readline()
    text = content.decode("utf-8" if split.begin else "utf-8-sig").replace("\r\n", "\n").replace("\r", "\n")
    return text.removesuffix("\n").split("\n") if text else []


def map_array(path: str) -> Any:
    array = np.load(path, mmap_mode="r")
    if not isinstance(array, np.ndarray):
        raise ValueError(f"{path} is an archive of arrays, expected a .npy file")
    return np.asarray(array)


def read_array_rows(path: str, indices: Iterator[int]) -> Iterator[Any]:
    array = map_array(path)
    return (array[index].copy() for index in indices)


def read_unchanged_rows(file: FileSplit, indices: Iterator[int]) -> Iterator[Any]:
    check_unchanged(file)
    yield from read_array_rows(file.path, indices)
    check_unchanged(file)
