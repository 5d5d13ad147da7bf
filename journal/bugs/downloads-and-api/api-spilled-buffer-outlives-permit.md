# A spilled buffer outlived its copy permit

`displaces_the_least_recently_read_buffers_to_files_and_then_evicts_them` failed once on a loaded machine, with one file left after all buffers were
dropped. The task that wrote the file released the copy permit before its reference to the buffer. It now drops the reference first.
