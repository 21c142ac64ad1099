//! What the types cannot say about a workload. Everything after this trusts it.

use super::*;
use anyhow::{bail, ensure};
use zonedb_model::{Point, Row, ShardId};

/// Leaves room in a row for its other columns.
const PAYLOAD_LIMIT_BYTES: u32 = Row::LIMIT_BYTES as u32 - 256;

pub fn workload(workload: &Workload) -> Result<()> {
    positive("duration", workload.duration)?;
    not_negative("warmup", workload.warmup)?;
    world(&workload.world).context("in [world]")?;
    cluster(&workload.cluster).context("in [cluster]")?;
    for (index, rows) in workload.rows.iter().enumerate() {
        workload.check_rows(rows).with_context(|| format!("in rows number {}", index + 1))?;
    }
    for (index, group) in workload.groups.iter().enumerate() {
        ensure!(workload.group_named(&group.name) == Some(index), "two groups are named `{}`", group.name);
        workload.check_group(group).with_context(|| format!("in group `{}`", group.name))?;
    }
    for (index, event) in workload.events.iter().enumerate() {
        workload.check_event(event).with_context(|| format!("in event number {}", index + 1))?;
    }
    for (index, expect) in workload.expects.iter().enumerate() {
        workload.check_expect(expect).with_context(|| format!("in expectation number {}", index + 1))?;
    }
    Ok(())
}

fn world(world: &World) -> Result<()> {
    let [columns, rows] = world.grid.map(usize::from);
    ensure!((1..=ShardId::LIMIT).contains(&(columns * rows)), "a grid has 1 to {} zones", ShardId::LIMIT);
    ensure!(world.zone_size >= 0.001, "`zone_size` must be at least a millimetre");
    ensure!(
        Point::millimetres(world.zone_size * columns.max(rows) as f64).is_some(),
        "the world is too wide"
    );
    ensure!(
        world.chat_ttl <= 60.0,
        "`chat_ttl` must be at most 60, which is as long as Driftmere keeps a line"
    );
    ensure!((1.0..=100_000.0).contains(&world.room_size), "`room_size` must be from 1 to 100,000");
    ensure!(world.npc_tick_ms.is_none_or(|ms| ms >= 10), "`npc_tick_ms` must be at least 10");
    not_negative("chat_ttl", world.chat_ttl)
}

fn cluster(cluster: &Cluster) -> Result<()> {
    let Cluster { machines, gateways, edges, host_cores, replicas, retention, tls: _ } = *cluster;
    ensure!(gateways > edges, "there must be a gateway: `gateways` counts the edges too");
    ensure!(host_cores >= 1, "`host_cores` must be at least 1");
    ensure!((1..=255).contains(&replicas), "`replicas` must be from 1 to 255");
    ensure!(
        machines.saturating_sub(gateways).div_ceil(host_cores) >= replicas,
        "{machines} machines are too few for {gateways} gateways and {replicas} replicas on different hosts"
    );
    not_negative("retention", retention)
}

impl Workload {
    fn check_rows(&self, rows: &Rows) -> Result<()> {
        self.check_area(rows.area)?;
        skew(rows.skew)?;
        payload(rows.bytes)
    }

    fn check_group(&self, group: &Group) -> Result<()> {
        self.check_area(group.area)?;
        skew(group.skew)?;
        not_negative("backoff", group.backoff[0])?;
        ensure!(
            group.backoff[0] <= group.backoff[1] && group.backoff[1].is_finite(),
            "`backoff` is [least, most]"
        );
        self.check_setting(&Setting {
            speed: Some(group.speed),
            roam: Some(group.roam),
            toward: group.toward,
            calls: Some(group.calls.clone()),
            queries: Some(group.queries.clone()),
            link: Some(group.link),
        })
    }

    fn check_setting(&self, setting: &Setting) -> Result<()> {
        not_negative("speed", setting.speed.unwrap_or(0.0))?;
        not_negative("roam", setting.roam.unwrap_or(0.0))?;
        setting.toward.map_or(Ok(()), |area| self.check_area(area))?;
        for schedule in setting.calls.iter().flatten() {
            not_negative("rate", schedule.rate)?;
            ensure!(schedule.rate <= 1e6, "`rate` must be at most a million");
            self.check_call(&schedule.action, schedule.burst)?;
        }
        for watch in setting.queries.iter().flatten() {
            ensure!(
                watch.renew.is_none_or(|period| period >= 0.001),
                "`renew` must be at least a millisecond"
            );
            self.check_query(&watch.query)?;
        }
        setting.link.map_or(Ok(()), link)
    }

    fn check_call(&self, action: &Action, burst: u32) -> Result<()> {
        ensure!(burst >= 1, "`burst` must be at least 1");
        match action {
            Action::Enter { .. } if self.world.rooms == 0 => bail!("`enter` needs `rooms` in [world]"),
            Action::Attack { .. } | Action::PickUp { .. } | Action::Drop {} if self.world.rooms > 0 => {
                bail!("a world with `rooms` has no `attack`, `pick_up` or `drop`")
            }
            Action::Enter { skew: by } => skew(*by),
            Action::Move {} | Action::Drop {} => Ok(()),
            Action::Teleport { area, skew: by } => self.check_area(*area).and(skew(*by)),
            Action::Say { bytes } => payload(*bytes),
            Action::Attack { range, kinds, skew: by } => {
                ensure!(kinds.iter().all(|kind| kind.has_hp()), "only players and npcs can be attacked");
                not_negative("range", *range).and(skew(*by))
            }
            Action::PickUp { range, skew: by } => not_negative("range", *range).and(skew(*by)),
            Action::Give { to, skew: by, .. } => self.check_name(to).and(skew(*by)),
        }
    }

    fn check_query(&self, query: &Query) -> Result<()> {
        match query {
            Query::View { radius, .. } => not_negative("radius", *radius),
            Query::City { area, size, .. } => {
                self.check_area(*area)?;
                ensure!(area.iter().all(|edge| edge.fract() == 0.0), "a city's `area` is whole zones");
                let fits =
                    |[w, h]: [f64; 2]| w > 0.0 && h > 0.0 && w <= area[2] - area[0] && h <= area[3] - area[1];
                ensure!(size.is_none_or(fits), "a city's `size` must fit in its `area`");
                Ok(())
            }
            Query::Inventory {} => Ok(()),
            Query::Follow { of, skew: by, .. } => self.check_name(of).and(skew(*by)),
        }
    }

    fn check_event(&self, event: &Event) -> Result<()> {
        not_negative("at", event.at)?;
        not_negative("for", event.lasts.unwrap_or(0.0))?;
        not_negative("every", event.every.unwrap_or(0.0))?;
        ensure!(event.repeat <= 1 || event.every.is_some(), "`repeat` needs `every`");
        match &event.kind {
            EventKind::Bots(cast) => self.check_cast(cast),
            EventKind::Machines(target) => self.check_target(target),
        }
    }

    fn check_cast(&self, cast: &Cast) -> Result<()> {
        self.check_name(&cast.group)?;
        ensure!((0.0..=1.0).contains(&cast.fraction), "`fraction` must be from 0 to 1");
        not_negative("spread", cast.spread)?;
        match &cast.change {
            BotChange::Set { with } => self.check_setting(with),
            BotChange::Call { with } => self.check_call(&with.action, with.burst),
            BotChange::Connect {} => Ok(()),
            BotChange::Disconnect { rewind, .. } => not_negative("rewind", *rewind),
        }
    }

    fn check_target(&self, target: &Target) -> Result<()> {
        let [columns, rows] = self.world.grid;
        match target.zone {
            Some([x, y]) => ensure!(x < columns && y < rows, "zone [{x}, {y}] is outside the world"),
            None => ensure!(!target.role.is_of_zone(), "this role needs a `zone`"),
        }
        if matches!(target.role, Role::Follower | Role::Followers) && self.cluster.replicas == 1 {
            bail!("with one replica there are no followers");
        }
        ensure!(target.role != Role::Edges || self.cluster.edges > 0, "this cluster has no edges");
        match target.fault {
            Fault::CutLink {} if !target.role.trades().is_empty() => {
                bail!("`cut_link` needs a role that one host has")
            }
            Fault::SlowDisk { ms } | Fault::SlowNet { ms } => not_negative("ms", ms),
            Fault::SlowCpu { percent } if !(percent > 0.0 && percent <= 100.0) => {
                bail!("`percent` must be above 0 and at most 100")
            }
            Fault::CutLink {}
                if target.role == Role::Writer || target.role != Role::Edge && target.zone.is_none() =>
            {
                bail!("`cut_link` needs the role `edge`, or a `zone` and another role than its `writer`")
            }
            _ => Ok(()),
        }
    }

    fn check_expect(&self, expect: &Expect) -> Result<()> {
        let (metric, name) = (expect.metric, expect.metric.name());
        expect.group.iter().chain(&expect.from).try_for_each(|group| self.check_name(group))?;
        ensure!(expect.window.is_none_or(|[from, to]| from < to), "`window` is [from, to]");
        ensure!(expect.stat.is_none() || metric.is_latency(), "{name} is not a latency, so it has no `stat`");
        ensure!(
            expect.call.is_none() || metric.is_of_calls(),
            "{name} is not about calls, so it has no `call`"
        );
        Ok(())
    }

    fn check_area(&self, area: Area) -> Result<()> {
        let [x0, y0, x1, y1] = area;
        let [columns, rows] = self.world.grid.map(f64::from);
        ensure!(x0 < x1 && y0 < y1, "area {area:?} is empty");
        ensure!(x0 >= 0.0 && y0 >= 0.0 && x1 <= columns && y1 <= rows, "area {area:?} is outside the world");
        Ok(())
    }

    fn check_name(&self, group: &str) -> Result<()> {
        self.group_named(group).map(drop).with_context(|| format!("there is no group named `{group}`"))
    }
}

fn link(link: Link) -> Result<()> {
    not_negative("rtt_ms", link.rtt_ms)?;
    not_negative("jitter_ms", link.jitter_ms)?;
    positive("down_kbps", link.down_kbps.unwrap_or(1.0))?;
    let fits = |[period, length]: [f64; 2]| period >= 0.001 && (0.0..=period).contains(&length);
    ensure!(link.stall.is_none_or(fits), "`stall` is [period, length], and no longer than its period");
    Ok(())
}

fn payload(bytes: u32) -> Result<()> {
    ensure!(bytes <= PAYLOAD_LIMIT_BYTES, "`bytes` must be at most {PAYLOAD_LIMIT_BYTES}");
    Ok(())
}

fn skew(skew: f64) -> Result<()> {
    ensure!(skew.is_finite(), "`skew` must be a number");
    Ok(())
}

fn positive(key: &str, value: f64) -> Result<()> {
    ensure!(value.is_finite() && value > 0.0, "`{key}` must be above 0");
    Ok(())
}

fn not_negative(key: &str, value: f64) -> Result<()> {
    ensure!(value.is_finite() && value >= 0.0, "`{key}` must not be negative");
    Ok(())
}
