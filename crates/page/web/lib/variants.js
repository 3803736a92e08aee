// Rust's enums as JSON has them: `"Name"`, or `{ Name: fields }`.

/**
 * @template T
 * @typedef {T extends string ? T : keyof T} Name
 */
/**
 * @template T
 * @template {PropertyKey} N
 * @typedef {T extends Record<N, infer F> ? F : never} Fields
 */
/**
 * One arm for each variant, so that a new one in the service fails the type check until it has its own.
 * @template T, R
 * @typedef {{ [N in Name<T>]: (fields: Fields<T, N>) => R }} Arms
 */

/**
 * @template {string | object} T
 * @template R
 * @param {T} value
 * @param {Arms<T, R>} arms
 * @returns {R}
 */
export function match(value, arms) {
  const [name, fields] = typeof value === "string" ? [value] : Object.entries(value)[0];
  return /** @type {Record<string, (fields: unknown) => R>} */ (arms)[name](fields);
}

/**
 * The fields of those values that are of one variant.
 * @template {string | object} T
 * @template {Name<T> & string} N
 * @param {T[]} values
 * @param {N} name
 * @returns {Fields<T, N>[]}
 */
export function only(values, name) {
  return values.flatMap((it) => (typeof it === "object" && name in it ? [/** @type {never} */ (it)[name]] : []));
}
