//! `tessellate top`: the terminal, the keys and the job. [`Top`] draws the screen.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyEvent, KeyModifiers};
use tessellate_report::{Live, Top};

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

/// Each kind comes from a thread of its own, so that the keys work while the launcher is slow.
enum News {
    Terminal(io::Result<Event>),
    /// `None` once the job has ended.
    Job(Option<Box<Live>>),
    Answer(String),
}

pub fn run(job_dir: &Path, once: bool) -> Result<()> {
    let top = Top::new(tessellate_launcher::live(job_dir)?);
    if once || !io::stdout().is_terminal() {
        return crate::show(top.into_text());
    }
    let has_ended = follow(&mut ratatui::try_init()?, top, job_dir);
    ratatui::restore();
    if has_ended? { crate::show_status(Some(job_dir.into()), false) } else { Ok(()) }
}

/// Returns true if the job has ended, and false if the user has left.
fn follow(terminal: &mut DefaultTerminal, mut top: Top, job_dir: &Path) -> Result<bool> {
    let (sender, news) = mpsc::channel();
    keep_sending(&sender, || News::Terminal(event::read()));
    let watched = job_dir.to_owned();
    keep_sending(&sender, move || {
        thread::sleep(BETWEEN_LOOKS);
        News::Job(tessellate_launcher::live(&watched).ok().map(Box::new))
    });
    loop {
        terminal.draw(|frame| frame.render_widget(&mut top, frame.area()))?;
        let KeyEvent { code, modifiers, .. } = match news.recv()? {
            News::Job(None) => return Ok(true),
            News::Job(Some(live)) => {
                top.update(*live);
                continue;
            }
            News::Answer(text) => {
                top.notice = text;
                continue;
            }
            News::Terminal(event) => match event? {
                Event::Key(key) => key,
                _ => continue,
            },
        };
        top.notice.clear();
        match code {
            KeyCode::Char('c') if modifiers.contains(KeyModifiers::CONTROL) => return Ok(false),
            KeyCode::Char('q') | KeyCode::Esc => return Ok(false),
            KeyCode::Char('s') => top.sort_differently(),
            KeyCode::Char('?' | 'h') => top.shows_help ^= true,
            KeyCode::Up | KeyCode::Char('k') => top.scroll(-1),
            KeyCode::Down | KeyCode::Char('j') => top.scroll(1),
            KeyCode::PageUp => top.scroll(-10),
            KeyCode::PageDown => top.scroll(10),
            KeyCode::Char('c') => {
                top.notice = "taking a checkpoint".into();
                let (sender, job_dir) = (sender.clone(), job_dir.to_owned());
                thread::spawn(move || {
                    let answer = tessellate_launcher::checkpoint(&job_dir);
                    sender.send(News::Answer(answer.unwrap_or_else(|why| format!("{why:#}"))))
                });
            }
            _ => {}
        }
    }
}

fn keep_sending(sender: &Sender<News>, mut next: impl FnMut() -> News + Send + 'static) {
    let sender = sender.clone();
    thread::spawn(move || while sender.send(next()).is_ok() {});
}
