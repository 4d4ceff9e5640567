//! As much HTTP as Prometheus needs: whatever is asked for, the answer is the metrics.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crate::board::Board;

/// Clients are served one at a time, so that strangers cannot use up the launcher's threads.
const PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_REQUEST: u64 = 8 << 10;
const TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn serve(listener: TcpListener, board: Arc<Board>) -> io::Result<()> {
    let serve = move || {
        for client in listener.incoming() {
            if client.and_then(|client| answer(client, &board)).is_err() {
                // We may be out of descriptors, and must not spin.
                thread::sleep(Duration::from_millis(10));
            }
        }
    };
    thread::Builder::new().name("metrics".into()).spawn(serve).map(drop)
}

fn answer(mut client: TcpStream, board: &Board) -> io::Result<()> {
    client.set_write_timeout(Some(PATIENCE))?;
    let request = Hurried(&client, Instant::now() + PATIENCE).take(LONGEST_REQUEST);
    for line in BufReader::new(request).lines() {
        if line?.is_empty() {
            break;
        }
    }
    let body = tessellate_report::metrics(&board.glance());
    let head =
        format!("Content-Type: {TYPE}\r\nContent-Length: {}\r\nConnection: close", body.len());
    client.write_all(format!("HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}").as_bytes())
}

/// Has one deadline for all its reads.
struct Hurried<'a>(&'a TcpStream, Instant);

impl Read for Hurried<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // A time-out of zero is refused, which is just the error that is wanted.
        self.0.set_read_timeout(Some(self.1.saturating_duration_since(Instant::now())))?;
        self.0.read(buffer)
    }
}
