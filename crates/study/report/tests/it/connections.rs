//! The live page's server with several clients.

use slotsim_report::LiveServer;
use slotsim_results::RunDirectory;
use slotsim_scenario::{Overrides, Scenario};
use std::{
    io::Read,
    net::TcpStream,
    path::Path,
    sync::mpsc,
    time::{Duration, Instant},
};

fn start_server(path: &Path) -> LiveServer {
    let scenario = Scenario::load("quickstart", &Overrides::default(), &["view-merge"]).unwrap();
    LiveServer::start(
        &RunDirectory::create(Some(path), "quickstart", "virtual", &scenario.to_toml()).unwrap(),
        &crate::VirtualFiles,
    )
    .unwrap()
}

#[test]
fn server_keeps_at_most_32_idle_connections_and_still_serves_the_page() {
    let output = tempfile::tempdir().unwrap();
    let server = start_server(output.path());
    let url = server.get_url();
    let address = url.trim_start_matches("http://").trim_end_matches('/');
    let idle_connections: Vec<_> = (0..100).map(|_| TcpStream::connect(address).unwrap()).collect();
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    assert!(agent.get(&url).call().unwrap().body_mut().read_to_string().unwrap().contains("</html>"));
    for mut connection in &idle_connections[..100 - 32] {
        connection.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        assert_eq!(connection.read(&mut [0]).expect("the server closes the connection"), 0);
    }
}

#[test]
fn server_outlasts_the_next_poll_of_a_second_page_after_the_first_has_the_final_results() {
    let output = tempfile::tempdir().unwrap();
    let server = start_server(output.path());
    let (url, (sender, responses)) = (server.get_url() + "data", mpsc::channel());
    let first_page = std::thread::spawn(move || {
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
        while agent.get(&url).call().is_ok() && sender.send(()).is_ok() {
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    responses.recv().unwrap();
    let start = Instant::now();
    server.finish();
    // A page's poll is answered after one second. A slow machine only raises this duration.
    assert!(start.elapsed() > Duration::from_secs(2));
    drop(responses);
    first_page.join().unwrap();
}
