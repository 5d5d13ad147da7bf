//! A queue of idempotent tasks, and the worker processes that execute them.

#![forbid(unsafe_code)]
