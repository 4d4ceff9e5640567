//! Programs that talk to servers on loopback, while their nodes fail.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tessellate_harness::lacks;

use crate::bank::BY_HAND;
use crate::live::{WORKER, signal};
use crate::support::{NoPanicIn, Owned, TESSELLATE, eventually, guest, tessellate};

const OPTION: &str = "--reset-connections";
const RESTLESS: &str = "--nodes 3 --placement spread --migrate-every 2ms --job-dir job";

/// A job whose server the test plays.
struct Client {
    launcher: Owned,
    server: TcpListener,
    _stderr: NoPanicIn,
    scratch: TempDir,
}

impl Client {
    /// `PORT` in the command stands for the server's.
    fn start(options: &str, command: &str) -> Client {
        let (server, scratch) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), TempDir::new().unwrap());
        server.set_nonblocking(true).unwrap();
        let command = command.replace("PORT", &server.local_addr().unwrap().port().to_string());
        let launcher = launch(&scratch, &format!("run {RESTLESS} {options} -- {command}"));
        Client { launcher, server, _stderr: NoPanicIn(scratch.path().join("stderr")), scratch }
    }

    fn licensed(options: &str) -> Client {
        Client::start(options, &format!("{} localhost PORT", guest("licensed").display()))
    }

    fn accept(&self) -> TcpStream {
        let (connection, _) = eventually("a connection", || self.server.accept().ok());
        connection.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        connection
    }

    fn order(&self, words: &[&str]) -> String {
        let job_dir = self.scratch.path().join("job").display().to_string();
        let outcome = tessellate([&words[..1], &[&job_dir], &words[1..]].concat());
        assert!(outcome.succeeded(), "{outcome}{}", self.read("stderr"));
        outcome.stdout
    }

    fn status(&self) -> Value {
        serde_json::from_str(&self.order(&["status", "--json"])).unwrap()
    }

    fn kill_worker(&self, node: usize) {
        signal(self.status()["nodes"][node]["pids"][WORKER].as_u64().unwrap() as u32, Signal::KILL);
    }

    fn await_recoveries(&self, count: u64) {
        let has_recovered =
            |status: &Value| status["recoveries"] == count && status["state"] == "running";
        eventually("a recovery", || Some(self.status()).filter(has_recovered));
    }

    #[track_caller]
    fn assert_exits(&mut self, code: i32) {
        let status = eventually("the launcher to exit", || self.launcher.0.try_wait().unwrap());
        assert_eq!(status.code(), Some(code), "{}", self.read("stderr"));
    }

    #[track_caller]
    fn assert_halts(&mut self) {
        self.assert_exits(125);
        assert!(self.read("stderr").lines().last().unwrap().contains(OPTION));
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.scratch.path().join(name)).unwrap()
    }
}

fn launch(scratch: &TempDir, words: &str) -> Owned {
    let file = |name| File::options().create(true).append(true).open(scratch.path().join(name));
    let mut command = Command::new(TESSELLATE);
    command.args(words.split_whitespace()).current_dir(scratch).stdin(Stdio::null());
    Owned(command.stdout(file("stdout").unwrap()).stderr(file("stderr").unwrap()).spawn().unwrap())
}

/// The server's side of one connection. A heartbeat has come, and is not answered yet.
struct Licence {
    connection: TcpStream,
    beat: u64,
}

impl Licence {
    fn grant(client: &Client) -> Licence {
        let mut connection = client.accept();
        Licence { beat: next_beat(&mut connection), connection }
    }

    /// On one connection, each heartbeat must come exactly once.
    fn renew(&mut self, times: u64) {
        for _ in 0..times {
            self.connection.write_all(b"go").unwrap();
            self.beat += 1;
            assert_eq!(next_beat(&mut self.connection), self.beat);
        }
    }

    fn end(mut self, mut client: Client) {
        self.renew(20);
        self.connection.write_all(b"no").unwrap();
        client.assert_exits(0);
        assert_eq!(client.read("stdout"), "right\n");
    }
}

fn next_beat(connection: &mut TcpStream) -> u64 {
    let mut beat = [0; 8];
    connection.read_exact(&mut beat).unwrap();
    u64::from_ne_bytes(beat)
}

#[test]
fn heartbeats_go_on_through_migrations_checkpoints_and_a_drain() {
    let client = Client::licensed("--checkpoint-every 20ms");
    let mut licence = Licence::grant(&client);
    while client.status()["checkpoints_committed"].as_u64() < Some(10) {
        licence.renew(10);
    }
    licence.connection.write_all(b"g").unwrap();
    client.order(&["drain", "1"]);
    licence.connection.write_all(b"o").unwrap();
    licence.beat += 1;
    assert_eq!(next_beat(&mut licence.connection), licence.beat);
    assert_eq!(client.read("stderr").matches(OPTION).count(), 1, "{}", client.read("stderr"));
    licence.end(client);
}

#[test]
fn a_failure_is_survived_only_if_there_was_no_traffic_since_the_checkpoint() {
    let mut client = Client::licensed(BY_HAND);
    let mut licence = Licence::grant(&client);
    licence.renew(5);
    client.order(&["checkpoint"]);
    client.kill_worker(1);
    client.await_recoveries(1);
    licence.renew(5);
    client.kill_worker(2);
    client.assert_halts();

    client.launcher = launch(&client.scratch, "resume job");
    client.assert_halts();
    client.launcher = launch(&client.scratch, &format!("resume job {OPTION}"));
    let licence = Licence::grant(&client);
    assert_eq!(licence.beat, 5);
    licence.end(client);
}

#[test]
fn a_program_that_connects_again_survives_every_failure() {
    let client = Client::licensed(&format!("{BY_HAND} {OPTION}"));
    let mut licence = Licence::grant(&client);
    for failure in 0..3 {
        licence.renew(5);
        client.order(&["checkpoint"]);
        let saved = licence.beat;
        licence.renew(5);
        client.kill_worker(failure);
        assert!(licence.connection.read(&mut [0]).is_err());
        licence = Licence::grant(&client);
        assert_eq!(licence.beat, saved);
    }
    assert!(client.read("stderr").contains("is reset"));
    licence.end(client);
}

/// The end of the page is the end of the connection, so a reset that passed for it would go unseen.
fn serve_half(client: &Client, page: &str) -> TcpStream {
    let mut connection = client.accept();
    BufReader::new(&connection).lines().find(|line| line.as_ref().unwrap().is_empty());
    write!(connection, "HTTP/1.0 200 OK\r\n\r\n{}", &page[..page.len() / 2]).unwrap();
    connection
}

#[test]
fn curl_fetches_the_whole_page_or_fails() {
    const RECEIVE_FAILED: i32 = 56;
    if lacks(&["curl"]) {
        return;
    }
    let page = String::from_iter((0..400_000).map(|number| format!("{number}\n")));
    let curl = "curl --disable --silent --noproxy * --ipv4 --output page http://localhost:PORT/";
    let mut client = Client::start("--checkpoint-every 20ms", curl);
    serve_half(&client, &page).write_all(&page.as_bytes()[page.len() / 2..]).unwrap();
    client.assert_exits(0);
    assert!(client.read("page") == page);

    let mut client = Client::start(BY_HAND, curl);
    let mut connection = serve_half(&client, &page);
    client.order(&["checkpoint"]);
    connection.write_all(&page.as_bytes()[page.len() / 2..]).unwrap();
    let length = || fs::metadata(client.scratch.path().join("page")).map_or(0, |it| it.len());
    eventually("most of the page", || (length() > page.len() as u64 * 3 / 4).then_some(()));
    client.kill_worker(0);
    client.assert_halts();
    client.launcher = launch(&client.scratch, &format!("resume job {OPTION}"));
    client.assert_exits(RECEIVE_FAILED);
}
