//! The loop of one of an edge's threads, and the hub that its threads share.

use super::clients::Clients;
use super::metrics::{Figures, Metrics};
use super::network::{Network, News, Request};
use crate::clock::Clock;
use crate::signals::{Exit, Stop};
use crate::sockets::Listener;
use crate::switches::{Switch, Switches, freeze};
use crate::workers::{self, Outboxes, Port};
use anyhow::Result;
use std::time::Duration;
use zonedb_model::Moment;

const REPORT_EVERY: Duration = Duration::from_millis(100);

/// What a worker tells the hub.
pub enum Up {
    Link(Request),
    Figures(Box<Figures>),
}

/// What the hub tells a worker.
pub enum Down {
    Link(News),
    /// The process has been asked to stop.
    Stop,
    /// A test switch: see [`Switch::ClockAhead`].
    ClockAhead(Duration),
    /// A test switch: do nothing ever again, and keep every socket open.
    Freeze,
}

pub struct Hub {
    pub network: Network,
    pub listener: Listener,
    pub stop: Stop,
    pub switches: Switches,
    pub metrics: Metrics,
    pub clock: Clock,
}

impl Hub {
    fn begin_shutdown(&mut self, workers: &mut Outboxes<Down>) {
        tracing::info!("sending clients elsewhere, and stopping");
        if let Err(error) = self.listener.stop_accepting() {
            tracing::warn!("cannot accept the last clients: {error}");
        }
        workers.broadcast(|| Down::Stop);
    }

    fn on_switch(&mut self, switch: Switch, workers: &mut Outboxes<Down>) {
        match switch {
            Switch::Net(fault) => self.network.net.inject(fault),
            Switch::ClockAhead(ahead) => workers.broadcast(|| Down::ClockAhead(ahead)),
            Switch::PowerLoss => {
                workers.broadcast(|| Down::Freeze);
                workers.flush();
                freeze()
            }
            _ => tracing::debug!("an edge has no disk"),
        }
    }
}

impl workers::Hub for Hub {
    type Up = Up;
    type Down = Down;

    fn on_worker(&mut self, worker: usize, message: Up, workers: &mut Outboxes<Down>) {
        match message {
            Up::Link(request) => {
                self.network.on_request(request, |to, news| workers.send(to, Down::Link(news)))
            }
            Up::Figures(figures) => {
                let now = self.clock.now();
                self.metrics.record(now, worker, *figures);
                if worker == 0 {
                    self.metrics.publish(now, &self.listener, &self.network);
                }
            }
        }
    }

    fn flush(&mut self) {
        self.network.flush();
    }

    async fn receive(&mut self, workers: &mut Outboxes<Down>) {
        let was_supported = self.network.net.unsupported().get().is_none();
        tokio::select! {
            biased;
            () = self.stop.requested() => self.begin_shutdown(workers),
            switch = self.switches.next() => self.on_switch(switch, workers),
            () = self.network.receive() => self.network.dispatch(|to, news| workers.send(to, Down::Link(news))),
        }
        if was_supported && self.network.net.unsupported().get().is_some() {
            self.begin_shutdown(workers);
        }
    }
}

pub struct Driver {
    clients: Clients,
    hub: Port<Hub>,
    clock: Clock,
    figures: Figures,
    next_report: Moment,
    next_memory_report: Moment,
    exit: Exit,
}

impl Driver {
    pub fn new(clients: Clients, hub: Port<Hub>, clock: Clock) -> Self {
        Self {
            clients,
            hub,
            clock,
            figures: Figures::default(),
            next_report: Moment(0),
            next_memory_report: Moment(0),
            exit: Exit::default(),
        }
    }

    pub async fn run(mut self) -> Result<()> {
        let mut events = Vec::new();
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        while !self.exit.is_due(self.clock.now(), self.clients.core.is_finished()) {
            let due = self.turn(&mut events).map(|due| self.clock.instant(due))?;
            self.hub.wait(&mut events, self.clients.woken(), timer.as_mut(), due).await;
        }
        Ok(())
    }

    /// Takes what gateways have sent and a share of what clients have, and passes on a share of each.
    /// Returns when the next turn is due at the latest.
    fn turn(&mut self, events: &mut Vec<Down>) -> Result<Moment> {
        let start = self.clock.now();
        events.drain(..).for_each(|event| self.on_event(start, event));
        self.clients.read(start, self.clock.wall())?;
        let due = self.clients.poll(start, |request| self.hub.send(Up::Link(request)));
        if start >= self.next_report {
            self.report(start);
        }
        self.hub.flush();
        self.clients.write();
        let now = self.clock.now();
        self.clients.core.on_worked(now - start);
        self.figures.turns += now - start;
        Ok(if self.clients.has_input() { now } else { due })
    }

    fn on_event(&mut self, now: Moment, event: Down) {
        match event {
            Down::Link(news) => self.clients.on_news(now, news),
            Down::Stop => {
                self.exit.request(now);
                self.clients.core.begin_shutdown(now);
            }
            Down::ClockAhead(ahead) => self.clock.ahead = ahead,
            Down::Freeze => loop {
                std::thread::park();
            },
        }
    }

    fn report(&mut self, now: Moment) {
        self.next_report = now + REPORT_EVERY;
        if now >= self.next_memory_report {
            self.next_memory_report = now + crate::memory::MEASURE_EVERY;
            self.clients.core.report_memory(crate::memory::latest());
        }
        self.figures.unready = match self.exit.is_requested() {
            true => Some("stopping"),
            false if self.clients.core.is_stranded() => Some("cut off from most of the cluster"),
            false => (!self.clients.core.is_ready()).then_some("no gateway is usable"),
        };
        (self.figures.core, self.figures.sockets) = self.clients.figures();
        self.figures.stages = self.clients.stages();
        self.hub.send(Up::Figures(Box::new(self.figures.clone())));
    }
}
