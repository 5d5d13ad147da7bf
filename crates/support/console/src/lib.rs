//! Replacements for the print macros of `std`, which panic if a write fails.
//!
//! A command must finish and write its results after its pipe (`EPIPE`) or its terminal (`EIO`) is closed, so these discard
//! the error. `#[macro_use] extern crate slotsim_console;` replaces the macros in a whole crate.

#![forbid(unsafe_code)]

#[macro_export]
macro_rules! print {
    ($($argument:tt)+) => {{
        let _ = ::std::io::Write::write_fmt(&mut ::std::io::stdout(), format_args!($($argument)+));
    }};
}

#[macro_export]
macro_rules! println {
    ($($argument:tt)+) => { $crate::print!("{}\n", format_args!($($argument)+)) };
}

/// Writes the line with one system call, so that the lines of several processes do not interleave.
#[macro_export]
macro_rules! eprintln {
    ($($argument:tt)+) => {{
        let line = format!("{}\n", format_args!($($argument)+));
        let _ = ::std::io::Write::write_all(&mut ::std::io::stderr(), line.as_bytes());
    }};
}
