// Runs before a game is loaded. It makes `Date` read the transaction's clock, and makes local time mean UTC, so that
// nothing depends on the machine. No method that is left asks the C library for the time zone.

(function dates({ now }) {
  const Clock = Date;
  const { prototype, UTC, parse: parseAnywhere } = Clock;
  const { getTime, toUTCString } = prototype;
  const isObject = (value) => Object(value) === value;

  // The forms that QuickJS reads as ISO 8601. The groups are the time of day and the offset.
  const day = /(?:\d{4}|(?!-0{6})[+-]\d{6})(?:-(?!00)\d\d){0,2}/.source;
  const time = /T\d\d:\d\d(?::\d\d(?:[.,]\d{1,9})?)?/.source;
  const offset = /Z|[+-](?:[01]\d|2[0-3])(?::?[0-5]\d)?/.source;
  const iso = new RegExp(`^${day}(${time})?(${offset})?$`);

  function parse(value) {
    const text = `${value}`.replaceAll("\u2212", "-");
    const [isIso, hasTime, hasOffset] = iso.exec(text) ?? [];
    // In other forms the last zone that is named counts, so one at the start is a default.
    if (!isIso) return parseAnywhere(`Z ${text}`);
    return parseAnywhere(hasTime && !hasOffset ? `${text}Z` : text);
  }

  // What the constructor makes of its only argument. Here a text is kept from reaching QuickJS's parser.
  function timeOf(value) {
    if (isObject(value)) {
      try {
        return getTime.call(value);
      } catch {
        value = toPrimitive(value);
      }
    }
    return typeof value === "string" ? parse(value) : +value;
  }

  function toPrimitive(object) {
    for (const name of object[Symbol.toPrimitive] ? [Symbol.toPrimitive] : ["valueOf", "toString"]) {
      const value = typeof object[name] === "function" ? object[name]("default") : object;
      if (!isObject(value)) return value;
    }
    throw new TypeError("cannot make a date of this object");
  }

  globalThis.Date = prototype.constructor = function Date(...args) {
    if (!new.target) return new Clock(now()).toUTCString();
    const time = args.length > 1 ? UTC(...args) : args.length ? timeOf(args[0]) : now();
    return Reflect.construct(Clock, [time], new.target);
  };
  Object.defineProperty(globalThis.Date, "length", { value: Clock.length });
  Object.assign(globalThis.Date, { prototype, now, parse, UTC });

  for (const name of Object.getOwnPropertyNames(prototype)) {
    if (/^.etUTC/.test(name)) prototype[name.replace("UTC", "")] = prototype[name];
  }
  prototype.getTimezoneOffset = () => 0;
  prototype.getYear = function () {
    return this.getUTCFullYear() - 1900;
  };
  prototype.setYear = function (given) {
    const year = Math.trunc(given);
    return this.setUTCFullYear(year >= 0 && year < 100 ? year + 1900 : year);
  };

  // QuickJS's own formats, which are the same in every locale.
  const pad = (number) => String(number).padStart(2, "0");
  const dateText = ({ weekday, month, day, year }) => `${weekday} ${month} ${day} ${year}`;
  const timeText = ({ hour, minute, second }) => `${hour}:${minute}:${second} GMT+0000`;
  const localeDate = ({ day, year }, date) => `${pad(date.getUTCMonth() + 1)}/${day}/${year}`;
  const localeTime = ({ hour, minute, second }) =>
    `${pad(hour % 12 || 12)}:${minute}:${second} ${hour < 12 ? "AM" : "PM"}`;
  const formats = {
    toString: (parts) => `${dateText(parts)} ${timeText(parts)}`,
    toDateString: dateText,
    toTimeString: timeText,
    toLocaleString: (parts, date) => `${localeDate(parts, date)}, ${localeTime(parts)}`,
    toLocaleDateString: localeDate,
    toLocaleTimeString: localeTime,
  };
  for (const [name, format] of Object.entries(formats)) {
    prototype[name] = function () {
      const [weekday, day, month, year, hour, minute, second] = toUTCString.call(this).split(/,? |:/);
      return hour ? format({ weekday, day, month, year, hour, minute, second }, this) : "Invalid Date";
    };
  }
});
