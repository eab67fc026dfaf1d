// The shop in Sequelize. ../../shop.go describes the requests.
import { createInterface } from "node:readline";
import { DataTypes, Sequelize } from "sequelize";

const db = new Sequelize(process.env.DATABASE_URL, { logging: false, define: { underscored: true, timestamps: false } });
const Account = db.define("account", { name: DataTypes.TEXT, ordersCount: DataTypes.INTEGER });
const Order = db.define(
  "order",
  { token: DataTypes.TEXT, note: DataTypes.TEXT, uuid: { type: DataTypes.UUID, defaultValue: db.fn("gen_random_uuid") } },
  { timestamps: true },
);
const Item = db.define("item", { name: DataTypes.TEXT });
const Tag = db.define("tag", { name: DataTypes.TEXT });
Account.hasMany(Order);
Order.hasMany(Item);

const shop = {
  create: (accountId, token) =>
    db.transaction(async (transaction) => {
      const account = await Account.findByPk(accountId, { transaction });
      const order = await account.createOrder({ token, note: token }, { transaction });
      const items = await Item.bulkCreate(["a", "b"].map((suffix) => ({ orderId: order.id, name: token + suffix })), { transaction });
      await account.increment("ordersCount", { transaction });
      return [order.id, order.uuid, order.createdAt.getTime() * 1000, ...items.map((item) => item.id)];
    }),
  update: (id, token) =>
    db.transaction(async (transaction) => {
      const order = await Order.findByPk(id, { transaction, lock: true });
      await order.update({ note: token }, { transaction });
      return [(await order.createItem({ name: token }, { transaction })).id];
    }),
  delete: (id) =>
    db.transaction(async (transaction) => {
      const order = await Order.findByPk(id, { transaction });
      await Item.destroy({ where: { orderId: id }, transaction });
      await order.destroy({ transaction });
      await Account.decrement("ordersCount", { where: { id: order.accountId }, transaction });
      return [id];
    }),
  tag: async (name) => [(await Tag.findOrCreate({ where: { name } }))[0].id],
  read: async (accountId) => (await Order.findAll({ where: { accountId }, order: [["id", "DESC"]], limit: 10 })).map((order) => order.id),
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...words] = line.split(" ");
  try {
    console.log(["ok", ...(await shop[name](...words))].join(" "));
  } catch (error) {
    console.log("error", JSON.stringify(error.message));
  }
}
await db.close();
