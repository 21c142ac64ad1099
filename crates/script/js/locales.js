// Makes the built-ins that take a locale or options refuse them. QuickJS has no `Intl`, and would ignore both.

(function locales({ areRefusalsFinal, throwForGood }) {
  const TypedArray = Object.getPrototypeOf(Uint8Array);
  const format = "format it yourself, or in the client";
  const inUtc = "dates are in UTC, so add the zone's offset and use the getUTC methods";
  // Each has its methods, how many arguments come before the locale, and what to do instead.
  const methods = [
    [Date, "toLocaleString toLocaleDateString toLocaleTimeString", 0, inUtc],
    [Number, "toLocaleString", 0, format],
    [Array, "toLocaleString", 0, format],
    [TypedArray, "toLocaleString", 0, format],
    [String, "toLocaleLowerCase toLocaleUpperCase", 0, "use toLowerCase or toUpperCase"],
    [String, "localeCompare", 1, "it compares code points, so compare keys of your own, as from toLowerCase"],
  ];
  for (const [{ prototype }, names, first, advice] of methods) {
    for (const name of names.split(" ")) {
      const original = prototype[name];
      if (!original) continue;
      prototype[name] = function (...args) {
        if (args[first] === undefined && args[first + 1] === undefined)
          return Reflect.apply(original, this, args);
        const error = new RangeError(`${name} takes no locale and no options in a game: ${advice}`);
        if (areRefusalsFinal) throwForGood(error);
        throw error;
      };
    }
  }
});
