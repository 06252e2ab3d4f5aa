// Texts and rules that have been edited and not submitted. They outlive a click elsewhere and a reload, in this tab.

const read = (key) => JSON.parse(sessionStorage.getItem(`draft ${key}`));

export const drafts = {
  of: read,
  keep({ key, original, sql, replacing, version, alarm }) {
    if (sql === original) return this.drop(key);
    sessionStorage.setItem(`draft ${key}`, JSON.stringify({ key, original, sql, replacing, version, alarm }));
  },
  drop: (key) => sessionStorage.removeItem(`draft ${key}`),

  // By query: { rule, original }
  rules: {
    of: (name) => read(`rule ${name}`),
    keep: (name, edit) => sessionStorage.setItem(`draft rule ${name}`, JSON.stringify(edit)),
    drop: (name) => drafts.drop(`rule ${name}`),
  },

  // The one that was on show when the page was left.
  noteOpen: (key) => (key ? sessionStorage.setItem("open draft", key) : sessionStorage.removeItem("open draft")),
  wasOpen: () => read(sessionStorage.getItem("open draft")),
};
