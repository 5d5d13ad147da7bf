//! Ctrl-C and SIGTERM of `slotsim-history record`.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::net::TcpListener;
use std::process::{Command, Stdio};

#[test]
fn signal_stops_the_recorder_like_its_timeout() {
    for signal in [Signal::SIGINT, Signal::SIGTERM] {
        let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let endpoints = format!(r#"[{{"url": "http://{}"}}]"#, listener.local_addr().unwrap());
        std::fs::write(directory.path().join("endpoints.json"), endpoints).unwrap();
        let recorder = Command::new(env!("CARGO_BIN_EXE_slotsim-history"))
            .args(["record", ".", "--history", "history", "--final-slot", "1"])
            .current_dir(directory.path())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let _connection = listener.accept().unwrap();
        // A closed terminal sends SIGHUP, and timeout(1) repeats its signal.
        for signal in [Signal::SIGHUP, signal, Signal::SIGTERM] {
            kill(Pid::from_raw(recorder.id() as i32), signal).unwrap();
        }
        let output = recorder.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{signal} ended the process");
        assert!(String::from_utf8_lossy(&output.stderr).contains("no node of . answered"));
    }
}
